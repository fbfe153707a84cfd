package dev.shunt.sql.bind;

import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.From;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.TypeName;
import java.util.List;
import java.util.Optional;

/** {@code current_user} and its kin. Those that can vary read the connection's settings, so a prepared statement follows them. */
final class SessionFunctions {
    private static final String SETTINGS = "shunt.settings";

    private SessionFunctions() {}

    /** What the call stands for. Empty if it is none of these, or if there is no connection to ask, as in a definition. */
    static Optional<Expr> meaning(Expr.Invocation call, Binding binding) {
        if (binding.isDefinition() || binding.schema().fields(SETTINGS).isEmpty()) {
            return Optional.empty();
        }
        int offset = call.offset();
        if (call.name().equals("current_setting")
                && call.arguments().size() == 1
                && call.arguments().getFirst() instanceof Expr.Text name) {
            binding.schema().requireSetting(name.value());
        }
        return Optional.ofNullable(
                switch (call.name() + "/" + call.arguments().size()) {
                    case "current_database/0", "current_catalog/0" -> text(offset, "shunt");
                    case "current_schema/0" ->
                        binding.schema()
                                .currentSchema()
                                .map(name -> text(offset, name))
                                .orElseGet(() -> asText(new Expr.Null(offset)));
                    case "current_user/0", "current_role/0", "session_user/0", "user/0" ->
                        setting(offset, text(offset, "session_authorization"));
                    case "version/0" -> setting(offset, text(offset, "version"));
                    case "current_setting/1", "current_setting/2" ->
                        setting(offset, call.arguments().getFirst());
                    default -> null;
                });
    }

    private static Expr text(int offset, String value) {
        return asText(new Expr.Text(offset, value));
    }

    private static Expr asText(Expr value) {
        return new Expr.Cast(value.offset(), value, new TypeName(value.offset(), "text", List.of()));
    }

    /** The odd names of the table and its columns cannot capture a column in the argument. */
    private static Expr setting(int offset, Expr name) {
        var table = new Name(offset, SETTINGS);
        var alias = new From.Alias(
                new Name(offset, "#"),
                List.of(new Name(offset, "#name"), new Name(offset, "#value"), new Name(offset, "#initial")));
        var named = new Expr.Operation(offset, "=", List.of(lower(column(offset, "#name")), lower(name)));
        var select = new Query.Select(
                offset,
                false,
                List.of(),
                List.of(new Query.Item(column(offset, "#value"), Optional.empty())),
                List.of(new From.Table(table, table, true, Optional.of(alias))),
                Optional.of(named),
                List.of(),
                Optional.empty(),
                List.of());
        return new Expr.Scalar(offset, Query.of(select));
    }

    private static Expr column(int offset, String name) {
        return new Expr.Reference(offset, Optional.empty(), name);
    }

    private static Expr lower(Expr text) {
        return Expr.Invocation.plain(text.offset(), "lower", List.of(text));
    }
}
