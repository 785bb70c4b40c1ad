package io.arcstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.node.snapshot.SnapshotReceiver;
import io.arcstore.node.state.Command;
import io.arcstore.protocol.PeerFrame;
import io.arcstore.server.gateway.Gateway;
import org.junit.jupiter.api.Test;
import org.rocksdb.SstFileWriter;

class CodePreloaderTest {
    /** A node only logs a failure, so this test is what reports a class that cannot be preloaded. */
    @Test
    void preloadsTheRarePathsOfANode() throws Exception {
        CodePreloader preloader = new CodePreloader();

        preloader.preloadReachableCode(NodeRunner.class);

        assertThat(preloader.getLoadedClasses())
                .contains(SnapshotReceiver.class, SstFileWriter.class)
                .doesNotContain(Gateway.class);
        assertThat(preloader.getCodecTypes())
                .contains(PeerFrame.class, Command.class, Class.forName("io.arcstore.node.snapshot.SnapshotHeader"));
    }
}
