package io.arcstore.storage.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.arcstore.storage.space.DataDisk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.RocksDBException;

class RocksErrorsTest {
    @ParameterizedTest
    @CsvSource({
        "MANIFEST-000005: Disk quota exceeded,true",
        "MANIFEST-000005: No space left on device,false",
        "000012.sst: Disk quota exceeded,false"
    })
    void onlyAQuotaErrorOfTheManifestEndsTheRetries(String error, boolean isReopenRequired) {
        Throwable failure = catchThrowable(() -> RocksErrors.throwIfReopenRequired(
                new RocksDBException("While appending to file: /documents/" + error)));

        assertThat(failure instanceof ReopenRequiredException).isEqualTo(isReopenRequired);
        assertThat(DataDisk.isOutOfSpace(failure)).isFalse();
    }
}
