import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** For each line "N commit" or "N abort", sends transaction N to every partition of two topics, and answers "ok". */
public class Feeder {
    private static final int PARTITIONS = 3;

    public static void main(String[] arguments) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
            admin.createTopics(List.of(
                            new NewTopic("events", PARTITIONS, (short) 1),
                            new NewTopic("latest", PARTITIONS, (short) 1)))
                    .all()
                    .get();
        }
        Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0], "transactional.id", "feeder");
        var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            producer.initTransactions();
            System.out.println("ok");
            for (String line = input.readLine(); line != null; line = input.readLine()) {
                String[] words = line.split(" ");
                producer.beginTransaction();
                for (int partition = 0; partition < PARTITIONS; partition++) {
                    String row = "{\"id\": " + partition + ", \"n\": " + words[0] + "}";
                    producer.send(new ProducerRecord<>("events", partition, null, row));
                    producer.send(new ProducerRecord<>("latest", partition, String.valueOf(partition), row));
                    producer.flush();
                }
                if (words[1].equals("commit")) {
                    producer.commitTransaction();
                } else {
                    producer.abortTransaction();
                }
                System.out.println("ok");
            }
        }
    }
}
