package dev.shunt.sources.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.admin.RegistrySpec;
import dev.shunt.sources.avro.RegistryApi.Answer;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Unreadable;
import java.net.URLEncoder;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;

/** The Avro schemas of a registry. Each call asks it, and throws a {@link Halt} if it does not tell. */
public final class SchemaRegistry {
    private static final int NO_SUBJECT = 40401;
    private static final int NO_SCHEMA = 40403;
    private static final int MOST_REFERENCES = 200;

    /** @param characters of its text and that of the schemas which it refers to */
    record Found(Schema schema, int characters) {}

    private final RegistryApi api;

    public SchemaRegistry(RegistrySpec spec) {
        api = new RegistryApi(spec);
    }

    /** Any schema will do to ask for, also one that it lacks or that the user may not see. */
    public void requireServing() {
        Answer answer = api.get("/schemas/ids/1");
        if (!answer.isSuccess() && answer.status() != 403 && !answer.hasError(NO_SCHEMA)) {
            throw api.unexpected(answer);
        }
    }

    /** @throws Unreadable if no record can be read by it */
    Optional<Found> byId(int id) {
        Answer answer = api.get("/schemas/ids/" + id);
        return answer.hasError(NO_SCHEMA)
                ? Optional.empty()
                : Optional.of(new Assembly().of(answer, "its schema " + id));
    }

    /**
     * A registry that was restored, lags or is the wrong one lacks the schemas of good records too. So that is not held against a record
     * unless the declaration says so.
     */
    RuntimeException lacks(int id) {
        if (api.spec().rejectUnknownSchemas().orElse(false)) {
            return new Unreadable("the registry has no schema " + id);
        }
        return Halt.stopped(
                ("the schema registry %s has no schema %d; if the record is at fault and not the registry, give"
                                + " the source rejects, and its schema-registry reject-unknown-schemas = true")
                        .formatted(api.spec().url(), id));
    }

    /** @throws Unreadable if it is not Avro's */
    Optional<Schema> latest(String subject) {
        Answer answer = api.get(pathOf(subject) + "/versions/latest");
        return answer.hasError(NO_SUBJECT)
                ? Optional.empty()
                : Optional.of(new Assembly().of(answer, "the schema of " + subject).schema);
    }

    /** The same for a source, which can do without it: its user may have no right to subjects, and the latest need be no record's. */
    Optional<Schema> latestIfReadable(String subject) {
        Answer answer = api.get(pathOf(subject) + "/versions/latest");
        try {
            return answer.status() == 403 || answer.status() == 404
                    ? Optional.empty()
                    : Optional.of(new Assembly().of(answer, "the schema of " + subject).schema);
        } catch (Unreadable _) {
            return Optional.empty();
        }
    }

    /** Gives its id. It looks first, so one who may only read can use a schema that another has registered. */
    int register(String subject, Schema schema) {
        Map<String, String> body = Map.of("schema", schema.toString());
        Answer answer = api.post(pathOf(subject), body);
        if (answer.hasError(NO_SUBJECT) || answer.hasError(NO_SCHEMA)) {
            answer = api.post(pathOf(subject) + "/versions", body);
        }
        if (answer.status() == 409 || answer.status() == 422) {
            throw Halt.stopped(
                    ("the schema registry refuses the view's schema for the subject %s, with status %d; if a column"
                                    + " has another type now, relax the subject's compatibility, or name a new topic")
                            .formatted(subject, answer.status()));
        } else if (!answer.isSuccess() || !answer.body().path("id").isInt()) {
            throw api.unexpected(answer);
        }
        return answer.body().get("id").intValue();
    }

    private static String pathOf(String subject) {
        return "/subjects/" + URLEncoder.encode(subject, UTF_8).replace("+", "%20");
    }

    /** Parses one schema, after those that it refers to. */
    private final class Assembly {
        private final Schema.Parser parser = new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
        private final Set<String> referred = new HashSet<>();
        private int characters;

        Found of(Answer answer, String name) {
            JsonNode text = answer.body().path("schema");
            if (!answer.isSuccess() || !text.isTextual()) {
                throw api.unexpected(answer);
            }
            String type = answer.body().path("schemaType").asText("AVRO");
            characters += text.textValue().length();
            if (!type.equals("AVRO")) {
                throw new Unreadable("%s is of the type %s, and not Avro's".formatted(name, type));
            } else if (characters > RegistryApi.MOST_BYTES || referred.size() > MOST_REFERENCES) {
                throw new Unreadable("%s takes over %d MB, or refers to over %d others"
                        .formatted(name, RegistryApi.MOST_BYTES >> 20, MOST_REFERENCES));
            }
            for (JsonNode reference : answer.body().path("references")) {
                String path = pathOf(reference.path("subject").asText()) + "/versions/"
                        + reference.path("version").asInt();
                if (referred.add(path)) {
                    var _ = of(referredTo(path, name), name);
                }
            }
            try {
                return new Found(parser.parse(text.textValue()), characters);
            } catch (RuntimeException | StackOverflowError e) {
                // The parser has no one exception for bad input, and follows a chain of names by recursion.
                throw new Unreadable("%s is not valid: %s".formatted(name, e));
            }
        }

        private Answer referredTo(String path, String name) {
            Answer answer = api.get(path);
            if (answer.status() == 404) {
                throw api.trouble("lacks %s, to which %s refers".formatted(path, name));
            }
            return answer;
        }
    }
}
