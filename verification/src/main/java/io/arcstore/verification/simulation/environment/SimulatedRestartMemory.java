package io.arcstore.verification.simulation.environment;

import io.arcstore.storage.api.RestartMemory;
import io.arcstore.storage.api.RestartMemory.Watermark;
import org.jspecify.annotations.Nullable;

/** The restart memory of one boot of a host. It survives kills and replaced disks. */
final class SimulatedRestartMemory implements RestartMemory {
    private @Nullable Watermark watermark;

    SimulatedRestartMemory copy() {
        SimulatedRestartMemory copy = new SimulatedRestartMemory();
        copy.watermark = watermark;
        return copy;
    }

    @Override
    public @Nullable Watermark takeWatermark(String clusterId) {
        Watermark taken = watermark;
        watermark = null;
        return taken;
    }

    @Override
    public void writeWatermark(Watermark newWatermark) {
        watermark = newWatermark;
    }
}
