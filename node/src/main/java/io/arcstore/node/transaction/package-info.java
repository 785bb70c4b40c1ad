/**
 * The commit protocol, for requests whose statements lie in several roots or arcs. See journal/commit-protocol.md.
 *
 * <table>
 *   <caption>The roles</caption>
 *   <tr><th>Step<th>At the decider's leader<th>At the leader of another part
 *   <tr><td>Prepare<td>{@code Decider}, {@code PartPlan}, {@code VoteCollector}<td>{@code PrepareStep}
 *   <tr><td>Decide<td>{@code Decider}<td>
 *   <tr><td>Finish<td>{@code CommitFinisher}<td>{@code FinishStep}
 *   <tr><td>Forget<td>{@code CommitFinisher}<td>{@code RowStep}
 *   <tr><td>Abort<td>{@code VoteCollector}, {@code RowStep}<td>{@code IntentResolver}, {@code RowStep}
 * </table>
 *
 * <p>Invariants:
 *
 * <ol>
 *   <li>No result, vote or status leaves an arc before the state that it rests on is committed.
 *   <li>A commit row outlives every intent that it lists.
 *   <li>No secondary finishes before its primary.
 *   <li>A commit time exceeds the times of its intents, and precedes those of its finishes.
 *   <li>A fenced arc has no intent with changes, and an arc that splits has no intent.
 *   <li>An intent that rests on another commits and finishes after it, or is aborted with it; see {@code DecisionOrder}.
 * </ol>
 */
@NullMarked
package io.arcstore.node.transaction;

import org.jspecify.annotations.NullMarked;
