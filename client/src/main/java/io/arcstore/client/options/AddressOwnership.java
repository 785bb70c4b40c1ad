package io.arcstore.client.options;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import java.nio.file.Path;
import java.util.List;

/** A copy of a cluster directory has the addresses and the token of its original. Only the processes tell them apart. */
final class AddressOwnership {
    private static final String DATA_DIRECTORY_OPTION = "--data-directory";

    private AddressOwnership() {}

    /** Throws INVALID_REQUEST if a node outside {@code directory}, a real path, runs on the address of one of {@code nodes}. */
    static void requireOwnNodes(Path directory, List<ClusterFile.Node> nodes) {
        List<ClusterFile.Node> stoppedNodes = nodes.stream()
                .filter(node -> !isOwnProcess(directory, node, ProcessArguments.readArguments(node.pid())))
                .toList();
        if (stoppedNodes.isEmpty()) {
            return;
        }
        ProcessHandle.allProcesses()
                .map(handle -> ProcessArguments.readArguments(handle.pid()))
                .filter(process -> process.findValue(DATA_DIRECTORY_OPTION) != null)
                .forEach(process -> stoppedNodes.forEach(node -> refuseForeignProcess(directory, node, process)));
    }

    private static void refuseForeignProcess(Path directory, ClusterFile.Node node, ProcessArguments process) {
        if (node.address().equals(process.findValue("--address"))
                && process.sharesNetworkNamespace()
                && !isOwnProcess(directory, node, process)
                // A process that has exited meanwhile resolves no path.
                && process.equals(ProcessArguments.readArguments(process.pid()))) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "address " + node.address() + " of node " + node.id() + " in " + directory
                            + " is in use by process " + process.pid() + ", whose data directory is "
                            + process.findValue(DATA_DIRECTORY_OPTION)
                            + "; stop that cluster first, because a copy keeps the addresses of its original");
        }
    }

    private static boolean isOwnProcess(Path directory, ClusterFile.Node node, ProcessArguments process) {
        return process.hasPathValue(DATA_DIRECTORY_OPTION, ClusterFile.getDataDirectory(directory, node.id()));
    }
}
