package dev.shunt.sql.bind;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.Typing;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.From;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.TypeName;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** {@code current_user} and its kin. Those that can vary read the connection's settings, so a prepared statement follows them. */
final class SessionFunctions {
    private static final String SETTINGS = "shunt.settings";
    private static final String SYSTEM = "pg_catalog";

    private SessionFunctions() {}

    /** Empty if the call is none of these, or if there is no connection to ask, as in a definition. */
    static Optional<Expression> bind(Expr.Invocation call, Binding binding, TermBinder terms) {
        if (binding.isDefinition() || binding.schema().fields(SETTINGS).isEmpty()) {
            return Optional.empty();
        }
        int offset = call.offset();
        return Optional.ofNullable(
                switch (call.name() + "/" + call.arguments().size()) {
                    case "current_database/0", "current_catalog/0" -> new Constant("shunt", Type.TEXT);
                    case "current_schema/0" ->
                        new Constant(
                                binding.schema().currentSchemas().stream()
                                        .findFirst()
                                        .orElse(null),
                                Type.TEXT);
                    case "current_schemas/1" -> schemas(call, binding, terms);
                    case "regclass/1" ->
                        call.arguments().getFirst() instanceof Expr.Text name
                                ? new Constant(binding.schema().oidOf(name.value()), Type.INT)
                                : null;
                    case "current_user/0", "current_role/0", "session_user/0", "user/0" ->
                        terms.bind(setting(offset, text(offset, "session_authorization")));
                    case "version/0" -> terms.bind(setting(offset, text(offset, "version")));
                    case "current_setting/1", "current_setting/2" -> currentSetting(call, binding, terms);
                    default -> null;
                });
    }

    private static Expression schemas(Expr.Invocation call, Binding binding, TermBinder terms) {
        List<String> named = binding.schema().currentSchemas();
        List<String> all = named.contains(SYSTEM) ? named : Lists.concatenate(List.of(SYSTEM), named);
        Expression implicit = flag(call.arguments().getFirst(), binding, terms);
        Typing typing = binding.typing();
        Expression with = array(all, typing);
        return typing.call(
                Function.CASE,
                implicit,
                with,
                Expressions.not(implicit),
                array(named, typing),
                new Constant(null, with.type()));
    }

    private static Expression array(List<String> texts, Typing typing) {
        String literal = texts.stream()
                .map(text -> '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
                .collect(Collectors.joining(",", "{", "}"));
        return typing.cast(
                new Constant(literal, Type.UNKNOWN),
                Type.of(Type.Kind.TEXT.array().orElseThrow()));
    }

    private static Expression currentSetting(Expr.Invocation call, Binding binding, TermBinder terms) {
        int offset = call.offset();
        Expr name = call.arguments().getFirst();
        Expression value = terms.bind(setting(offset, name));
        if (call.arguments().size() == 1 && name instanceof Expr.Text literal) {
            binding.schema().requireSetting(literal.value());
            return value;
        }
        Expression mayLack = call.arguments().size() == 1
                ? Expression.FALSE
                : flag(call.arguments().getLast(), binding, terms);
        Expression failure = new Call(Function.UNKNOWN_SETTING, List.of(terms.bind(asText(name))), Type.TEXT);
        return new Call(
                Function.COALESCE, List.of(value, Aggregator.when(Expressions.not(mayLack), failure)), Type.TEXT);
    }

    private static Expression flag(Expr argument, Binding binding, TermBinder terms) {
        return binding.converted(argument.offset(), terms.bind(argument), Type.BOOLEAN);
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
