package dev.shunt.sql.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.shunt.sql.syntax.SourceError;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenScannerTest {
    @Test
    void stringsLoseTheirQuotesAndJoinOnlyAcrossLines() {
        assertThat(values("'it''s' '' 'a\\' E'\\'''\\\\''\\u00e9' $x$;$$'$x$"))
                .containsExactly("it's", "", "a\\", "''\\'é", ";$$'");
        assertThat(values("'a' -- it's\n 'b' 'c', E'\\t'\n'\\n'")).containsExactly("ab", "c", ",", "\t\n");
    }

    @Test
    void namesAreFoldedAndTruncated() {
        assertThat(values("ÉTat \"A\"\"b\" " + "é".repeat(40))).containsExactly("État", "A\"b", "é".repeat(31));
    }

    @Test
    void operatorsEndAtSignsAndComments() {
        assertThat(values("a<-1 != $2::int||/* a /* b */ */.5e-3"))
                .containsExactly("a", "<", "-", "1", "<>", "2", "::", "int", "||", ".5e-3");
    }

    @Test
    void nothingOutsideThePartIsRead() {
        assertThat(values(new TokenScanner("x 'a'\n'b'", 2, 6))).containsExactly("a");
        assertThat(values(new TokenScanner("12e5", 0, 2))).containsExactly("12");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'a", "E'a\\'", "\"a", "\"\"", "$a$ b", "$a", "/* /* */", "1e", "12ab", "E'\\u12'"})
    void aMalformedTokenIsRefusedAtItsStart(String token) {
        assertThatExceptionOfType(SourceError.class)
                .isThrownBy(() -> values("a, " + token))
                .satisfies(error -> assertThat(error.offset()).isEqualTo(3));
    }

    private static List<String> values(String text) {
        return values(new TokenScanner(text, 0, text.length()));
    }

    private static List<String> values(TokenScanner scanner) {
        var values = new ArrayList<String>();
        for (scanner.advance(); scanner.kind() != TokenKind.END; scanner.advance()) {
            values.add(scanner.value());
        }
        return values;
    }
}
