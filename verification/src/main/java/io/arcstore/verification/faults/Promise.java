package io.arcstore.verification.faults;

/** What a run checks. One linearizability check covers four promises, since a violation of any of them is a wrong answer. */
enum Promise {
    HISTORY("P1, P2, P7, P8", "operations are linearizable, with no refused or repeated write applied"),
    DURABILITY("P1, P9", "roots were read completely after the last fault"),
    TRANSACTIONS("transactions", "requests are strictly serializable, and the pages beside them linearizable"),
    ATOMICITY("atomicity", "pages, backups and transactions of gets had only whole transfers, each once"),
    LOCALITY("P3", "page reads reached only owners"),
    DRAIN("P4", "roots refused writes and stayed readable and unchanged during a drain"),
    RESUME("P5", "resumes were refused for a peer that was behind or for a backlog"),
    EPOCH("P6", "writes that carried a superseded epoch were not accepted"),
    STABILITY("P9 stability", "times a process was still running when it should be"),
    REPAIR("P9 repair", "scrubs left nothing damaged"),
    FULL_DISKS("P9 full disks", "roots served a read and a delete after a refusal with DISK_FULL"),
    LIMITS("P9 limits", "maximum-size calls succeeded when they had to"),
    CURSORS("cursors", "paged reads and exports returned every document exactly once"),
    FEED("feed", "documents of a mirror that was built from a feed equal the export"),
    RESTORE("restore", "restored documents equal those of their moment"),
    ARCHIVE("archive", "documents at moments of an archive agree with the feed and the export"),
    INDEXES("indexes", "times an index equalled the export of a root"),
    UNIQUENESS("uniqueness", "look-ups, snapshots and refusals agreed with a unique index"),
    EXPIRY("expiry", "reads found a document with its expiry time, or found it absent only after that"),
    PROGRESS("progress", "times the cluster recovered completely after its faults were removed"),
    OVERLOAD("overload", "conditions on throughput, refusals and latency were met");

    private final String label;
    private final String evidenceDescription;

    Promise(String label, String evidenceDescription) {
        this.label = label;
        this.evidenceDescription = evidenceDescription;
    }

    String getLabel() {
        return label;
    }

    String getEvidenceDescription() {
        return evidenceDescription;
    }
}
