package io.arcstore.cli.backup;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A directed graph whose edges lead from a vertex to those that it depends on. */
final class DependencyGraph<T> {
    private final Map<T, List<T>> dependencies = new HashMap<>();
    private final Map<T, List<T>> dependents = new HashMap<>();

    private record Frame<T>(T vertex, Iterator<T> successors) {}

    void addDependency(T dependent, T dependency) {
        dependencies.computeIfAbsent(dependent, _ -> new ArrayList<>()).add(dependency);
        dependents.computeIfAbsent(dependency, _ -> new ArrayList<>()).add(dependent);
    }

    /** Returns the strongly connected components of {@code vertices}, each after those that it depends on, by Kosaraju's algorithm. */
    List<List<T>> listComponents(Collection<T> vertices) {
        Set<T> visited = new HashSet<>();
        List<T> postorder = new ArrayList<>();
        vertices.forEach(vertex -> postorder.addAll(listPostorder(vertex, dependents, visited)));
        visited.clear();
        List<List<T>> components = new ArrayList<>();
        for (T vertex : postorder.reversed()) {
            if (!visited.contains(vertex)) {
                components.add(listPostorder(vertex, dependencies, visited));
            }
        }
        return components;
    }

    /** Returns the vertices that {@code start} reaches outside {@code visited}, and adds them to it. A long chain would overflow a recursion. */
    private List<T> listPostorder(T start, Map<T, List<T>> edges, Set<T> visited) {
        List<T> postorder = new ArrayList<>();
        Deque<Frame<T>> stack = new ArrayDeque<>();
        if (visited.add(start)) {
            stack.push(new Frame<>(start, edges.getOrDefault(start, List.of()).iterator()));
        }
        while (!stack.isEmpty()) {
            Iterator<T> successors = stack.element().successors();
            if (!successors.hasNext()) {
                postorder.add(stack.pop().vertex());
                continue;
            }
            T next = successors.next();
            if (visited.add(next)) {
                stack.push(new Frame<>(next, edges.getOrDefault(next, List.of()).iterator()));
            }
        }
        return postorder;
    }
}
