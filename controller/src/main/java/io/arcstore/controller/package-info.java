/** The controller, which runs on the leader of the controller's arc and is the only writer of topologies. */
@NullMarked
package io.arcstore.controller;

import org.jspecify.annotations.NullMarked;
