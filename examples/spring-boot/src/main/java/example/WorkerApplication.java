package example;

import io.viewstamp.client.ViewstampClient;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.scheduling.annotation.EnableScheduling;

@SpringBootApplication
@EnableScheduling
public class WorkerApplication {
    public static void main(String[] arguments) {
        SpringApplication.run(WorkerApplication.class, arguments);
    }

    /** Spring closes the client at shutdown, which hands the shards over. */
    @Bean
    ViewstampClient viewstampClient(@Value("${viewstamp.endpoints}") String endpoints) {
        return ViewstampClient.connect(endpoints);
    }
}
