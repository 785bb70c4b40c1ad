package io.arcstore.model;

/**
 * A storage node of the cluster.
 *
 * @param address {@code host:port} of the native protocol, for clients and peers
 * @param machine names the host, so that replicas of one arc avoid sharing it
 * @param isLeaving set from {@code node remove} or {@code node replace} until the node holds no replica
 */
public record Member(String id, String address, String zone, String machine, double weight, boolean isLeaving) {}
