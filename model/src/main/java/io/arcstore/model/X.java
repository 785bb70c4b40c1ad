package io.arcstore.model;

public final class X {
    static final java.util.concurrent.ConcurrentLinkedQueue<Object[]> Q =
            new java.util.concurrent.ConcurrentLinkedQueue<>();

    static {
        Thread t = new Thread(() -> {
            java.time.Instant.now();
            var i = java.time.Instant.now();
            long o = i.getEpochSecond() * 1000000000L + i.getNano() - System.nanoTime();
            try (var w = new java.io.PrintWriter(
                    System.getenv("XT") + "/" + ProcessHandle.current().pid() + ".x")) {
                while (true) {
                    for (Object[] e; (e = Q.poll()) != null; )
                        w.println(e[0] + " " + ((Long) e[1] + o) / 1000 + " " + ((Long) e[2] + o) / 1000);
                    w.flush();
                    Thread.sleep(300);
                }
            } catch (Exception e) {
            }
        });
        t.setDaemon(true);
        t.start();
    }

    public static void log(String k, long a, long b) {
        Q.add(new Object[] {k, a, b});
    }
}
