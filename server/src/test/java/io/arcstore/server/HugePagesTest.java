package io.arcstore.server;

import static io.arcstore.server.HugePages.listPageAddresses;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HugePagesTest {
    @Test
    void selectsOnlyWholePagesOfTheHeapAndOfCompiledCode() {
        assertThat(listPageAddresses(
                        "40000000000-40000400000 rw-s 00000000 00:01 16257     /memfd:java_heap (deleted)"))
                .containsExactly(0x40000000000L, 0x40000200000L);
        assertThat(listPageAddresses("7fa7043fe000-7fa70466e000 rwxp 00000000 00:00 0 "))
                .containsExactly(0x7fa704400000L);
        assertThat(listPageAddresses("7fa70b936000-7fa70bba6000 rwxp 00000000 00:00 0 "))
                .isEmpty();
        assertThat(listPageAddresses("7fa700000000-7fa704000000 rw-p 00000000 00:00 0 "))
                .isEmpty();
        assertThat(listPageAddresses("ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0   [vsyscall]"))
                .isEmpty();
    }
}
