package io.arcstore.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class TestNodeTest {
    @Test
    @Timeout(120)
    void failedStartThrowsTheExceptionOfTheNode(@TempDir Path directory) throws IOException {
        Path file = Files.createFile(directory.resolve("file"));
        Member member = new Member("n1", TestNode.findFreeAddress(), "z1", "n1", 1, false);

        assertThatThrownBy(() -> new TestNode(member, file, List.of()))
                .hasMessageContaining("ended during its start")
                .hasMessageContaining(file.toString());
    }
}
