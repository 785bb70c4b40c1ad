package io.arcstore.bench;

import io.arcstore.bench.check.Checker;
import io.arcstore.bench.check.Checker.PageExpectation;
import io.arcstore.bench.check.Checker.RegisterWrite;
import io.arcstore.bench.check.Outcome;
import io.arcstore.bench.driver.Change;
import io.arcstore.bench.driver.Document;
import io.arcstore.bench.driver.Driver;
import io.arcstore.bench.driver.TransactionDriver;
import io.arcstore.bench.workload.Dataset;
import io.arcstore.bench.workload.Documents;
import io.arcstore.bench.workload.Keys;
import io.arcstore.bench.workload.Mix;
import io.arcstore.bench.workload.Request;
import io.arcstore.bench.workload.Root;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends requests through a driver, and tells the checker of each write before it is sent and after it completes. */
record Marketplace(
        Dataset dataset,
        Documents documents,
        Checker checker,
        Driver driver,
        Problems problems,
        @Nullable Checkouts checkouts) {
    /**
     * A request in flight.
     *
     * @param completion completes after the checker has seen the answer, with the nodes that a read contacted
     */
    record Call(Operation operation, CompletableFuture<Integer> completion) {}

    /** Three of four cart removals are checkouts. */
    private static final int CART_REMOVALS_PER_DELETE = 4;

    static Marketplace create(Driver driver, BenchSettings settings, PrintWriter progress) {
        Dataset dataset = settings.getDataset();
        var documents = new Documents(dataset);
        // A run lasts at least one second, so the next run has a higher id.
        long runId = Instant.now().getEpochSecond();
        var checker = new Checker(dataset, documents, settings.getShard(), runId, !settings.skipsLoad);
        var plain = new Marketplace(dataset, documents, checker, driver, new Problems(progress), null);
        if (settings.getMix() != Mix.TRANSACTIONS) {
            return plain;
        }
        if (!(driver instanceof TransactionDriver transactions)) {
            throw new BenchException("--mix transactions cannot measure " + driver.getName());
        }
        return new Marketplace(
                dataset,
                documents,
                checker,
                driver,
                plain.problems(),
                new Checkouts(plain, transactions, settings.getShard()));
    }

    Call send(Request request) {
        Root root = request.root();
        return switch (request.action()) {
            case READ_PAGE -> readPage(root);
            case PLACE_ORDER -> new Call(Operation.forOrder(root), placeOrder(request, false));
            case PATCH_PROFILE -> patchProfile(root);
            case UPDATE_CART -> updateCart(request);
        };
    }

    Call readPage(Root root) {
        PageExpectation expected = checker.beginPageRead(root);
        return new Call(Operation.forPage(root), driver.readPage(root).thenApply(page -> {
            problems.runCheck(() -> checker.verifyPage(expected, page.documents()));
            return page.nodeCount();
        }));
    }

    Document createOrder(Root root, long revision) {
        return createDocument(root, dataset.getOrderId(root, revision), revision);
    }

    Document createDocument(Root root, long key, long revision) {
        return new Document(key, documents.createDocument(root, key, revision));
    }

    private CompletableFuture<Integer> placeOrder(Request request, boolean deletesCart) {
        Root root = request.root();
        Root counterpart = request.counterpart();
        if (checkouts != null && counterpart != null) {
            Root shopper = root.isSeller() ? counterpart : root;
            return checkouts
                    .sendCheckout(shopper, root.isSeller() ? root : counterpart, deletesCart)
                    .thenApply(_ -> 0);
        }
        int sequence = checker.beginOrder(root);
        Document order = createOrder(root, checker.getRevision(sequence));
        CompletableFuture<?> write = deletesCart
                ? driver.checkOut(root, order)
                : driver.write(root, new Change(Change.Kind.INSERT, order.key(), order.json()));
        return write.whenComplete((_, failure) -> checker.completeOrder(root, sequence, getOutcome(failure)))
                .thenApply(_ -> 0);
    }

    private Call patchProfile(Root root) {
        RegisterWrite write = checker.beginRegisterWrite(root, Keys.PROFILE);
        byte[] patch = documents.createProfilePatch(root, checker.getRevision(write.sequence()));
        var result = driver.write(root, new Change(Change.Kind.PATCH, Keys.PROFILE, patch));
        return new Call(Operation.PROFILE_PATCH, recordOutcome(root, Keys.PROFILE, write, result));
    }

    private Call updateCart(Request request) {
        Root root = request.root();
        RegisterWrite write = checker.beginRegisterWrite(root, Keys.CART);
        Operation operation;
        CompletableFuture<?> result;
        if (!dataset.isCartRemoval(root, write.sequence())) {
            operation = Operation.CART_PUT;
            byte[] cart = documents.createDocument(root, Keys.CART, checker.getRevision(write.sequence()));
            result = driver.write(root, new Change(Change.Kind.PUT, Keys.CART, cart));
        } else if ((root.index() + write.sequence()) % CART_REMOVALS_PER_DELETE == 0) {
            operation = Operation.CART_DELETE;
            result = driver.write(root, new Change(Change.Kind.DELETE, Keys.CART, new byte[0]));
        } else {
            operation = Operation.CHECKOUT;
            result = placeOrder(request, true);
        }
        return new Call(operation, recordOutcome(root, Keys.CART, write, result));
    }

    private CompletableFuture<Integer> recordOutcome(
            Root root, long key, RegisterWrite write, CompletableFuture<?> result) {
        return result.whenComplete((_, failure) -> checker.completeRegisterWrite(root, key, write, getOutcome(failure)))
                .thenApply(_ -> 0);
    }

    Outcome getOutcome(@Nullable Throwable failure) {
        if (failure == null) {
            return Outcome.ACKNOWLEDGED;
        }
        return driver.isRefusal(Problems.unwrap(failure)) ? Outcome.NOT_APPLIED : Outcome.UNKNOWN;
    }
}
