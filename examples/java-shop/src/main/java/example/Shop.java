package example;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.routing.Document;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Page;
import io.arcstore.routing.Subring;
import io.arcstore.routing.SubringResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tools.jackson.databind.json.JsonMapper;

/** One shopper fills a cart, checks out and opens the account page. The argument is the directory of a local cluster. */
public record Shop(ArcstoreClient client, String shopper) {
    private static final JsonMapper JSON = new JsonMapper();

    /** A cart or an order. */
    public record Items(Map<String, Integer> quantities) {}

    public static void main(String[] arguments) throws IOException {
        Path directory = arguments.length == 0 ? ClusterFile.DEFAULT_DIRECTORY : Path.of(arguments[0]);
        ClusterFile cluster = ClusterFile.load(directory);
        try (ArcstoreClient client = ArcstoreClient.connect(cluster.toClientOptions(directory, cluster.token()))) {
            Shop shop = new Shop(client, "example_users/8812");
            shop.saveDocument("profile", Map.of("language", "en"));
            shop.saveDocument("billing", Map.of("currency", "EUR"));
            shop.addToCart("teapot");
            shop.addToCart("cup");
            shop.addToCart("cup");
            shop.checkOutCart();
            shop.printAccountPage();
        }
    }

    void saveDocument(String path, Object value) {
        client.put(shopper + "/" + path, JSON.writeValueAsBytes(value));
    }

    /** Reads, modifies and writes the cart, and starts again if another request changed it in between. */
    void addToCart(String product) {
        while (true) {
            Optional<Document> cart = client.get(shopper + "/cart");
            Map<String, Integer> quantities = new TreeMap<>();
            cart.map(document -> JSON.readValue(document.getJson(), Items.class))
                    .ifPresent(items -> quantities.putAll(items.quantities()));
            quantities.merge(product, 1, Integer::sum);
            Operation put = Operation.put(shopper + "/cart", JSON.writeValueAsBytes(new Items(quantities)));
            try {
                client.write(cart.isPresent() ? put.ifVersion(cart.get().getVersion()) : put.ifAbsent());
                return;
            } catch (ArcstoreException failure) {
                if (failure.getCode() != ErrorCode.CONDITION_FAILED) {
                    throw failure;
                }
            }
        }
    }

    /** Turns the cart into an order atomically. The condition on the cart makes a concurrent second checkout fail. */
    void checkOutCart() {
        Document cart = client.get(shopper + "/cart").orElseThrow();
        Operation order = Operation.put(shopper + "/orders/" + System.currentTimeMillis(), cart.getJson());
        Operation cartRemoval = Operation.delete(shopper + "/cart");
        client.batch(List.of(order.ifAbsent(), cartRemoval.ifVersion(cart.getVersion())));
    }

    /** Reads the profile, the last 10 orders and the billing data as one snapshot, in one request. */
    void printAccountPage() {
        Subring orders = Subring.of("orders").withDescendingOrder().withLimit(10);
        Page page = client.read(shopper, List.of(Subring.ofDocument("profile"), orders, Subring.ofDocument("billing")));
        for (SubringResult subring : page.subrings()) {
            for (Document document : subring.documents()) {
                System.out.println(document.getCoordinate() + " " + JSON.readTree(document.getJson()));
            }
        }
        System.out.println("Served by " + page.nodes());
    }
}
