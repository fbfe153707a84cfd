package dev.shunt.sources.sink;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.math.BigDecimal;

/** A parser whose decimals print as they were written. A plain one would put 0.00000012 into a text as 1.2E-7. */
public final class LiteralNumbers extends JsonParserDelegate {
    /** Jackson's trees print a decimal in no other way than by its toString. */
    private static final class Literal extends BigDecimal {
        private static final long serialVersionUID = 1;

        private final String text;

        Literal(BigDecimal value, String text) {
            super(value.unscaledValue(), value.scale());
            this.text = text;
        }

        @Override
        public String toString() {
            return text;
        }
    }

    public LiteralNumbers(JsonParser parser) {
        super(parser);
    }

    public static BigDecimal printedAs(BigDecimal number, String text) {
        return new Literal(number, text);
    }

    /** The number as Java prints it, in which 1.5e1 is 15. */
    public static String usualText(BigDecimal number) {
        return new BigDecimal(number.unscaledValue(), number.scale()).toString();
    }

    @Override
    public BigDecimal getDecimalValue() throws IOException {
        return new Literal(super.getDecimalValue(), getText());
    }
}
