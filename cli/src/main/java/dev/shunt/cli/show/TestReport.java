package dev.shunt.cli.show;

import dev.shunt.graphtest.Outcome;
import dev.shunt.graphtest.Outcome.Verdict;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** The outcomes of a graph's tests, for people and as JUnit's XML. */
public final class TestReport {
    /** XML 1.0 has no way to write these. */
    private static final Pattern NOT_IN_XML = Pattern.compile("[\\x00-\\x08\\x0B\\x0C\\x0E-\\x1F\\uFFFE\\uFFFF]");

    private TestReport() {}

    public static String of(Outcome outcome, Palette palette) {
        String verdict = Words.format("%-7s", Words.lower(outcome.verdict()));
        return switch (outcome.verdict()) {
            case PASSED -> palette.green(verdict) + " " + outcome.name();
            case SKIPPED -> palette.faint(verdict) + " " + outcome.name() + ": " + outcome.message();
            case WARNED, FAILED, ERROR ->
                Words.format("%s %s (%s): %s", palette.red(verdict), outcome.name(), outcome.place(), detail(outcome));
        };
    }

    /** Such as "3 passed, 0 failed, 1 skipped". */
    public static String summary(List<Outcome> outcomes) {
        return Stream.of(Verdict.PASSED, Verdict.FAILED, Verdict.ERROR, Verdict.WARNED, Verdict.SKIPPED)
                .filter(verdict ->
                        verdict == Verdict.PASSED || verdict == Verdict.FAILED || Outcome.count(outcomes, verdict) > 0)
                .map(verdict -> Outcome.count(outcomes, verdict) + " "
                        + (verdict == Verdict.ERROR ? "could not run" : Words.lower(verdict)))
                .collect(Collectors.joining(", "));
    }

    public static void writeJunit(List<Outcome> outcomes, Path file) throws IOException {
        Files.createDirectories(file.toAbsolutePath().getParent());
        try (Writer out = Files.newBufferedWriter(file)) {
            XMLStreamWriter xml = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(out);
            xml.writeStartDocument("UTF-8", "1.0");
            xml.writeStartElement("testsuite");
            xml.writeAttribute("name", "shunt test");
            xml.writeAttribute("tests", Integer.toString(outcomes.size()));
            xml.writeAttribute("failures", Long.toString(Outcome.count(outcomes, Verdict.FAILED)));
            xml.writeAttribute("errors", Long.toString(Outcome.count(outcomes, Verdict.ERROR)));
            xml.writeAttribute("skipped", Long.toString(Outcome.count(outcomes, Verdict.SKIPPED)));
            for (Outcome outcome : outcomes) {
                writeCase(outcome, xml);
            }
            xml.writeEndDocument();
            xml.close();
        } catch (XMLStreamException failure) {
            throw new IOException("Cannot write " + file + ": " + failure.getMessage(), failure);
        }
    }

    private static void writeCase(Outcome outcome, XMLStreamWriter xml) throws XMLStreamException {
        xml.writeCharacters("\n");
        xml.writeStartElement("testcase");
        xml.writeAttribute("name", writable(outcome.name()));
        xml.writeAttribute("classname", writable(outcome.place().replaceFirst(":\\d+$", "")));
        switch (outcome.verdict()) {
            case PASSED, WARNED -> {}
            case SKIPPED -> writeDetail("skipped", outcome, xml);
            case FAILED -> writeDetail("failure", outcome, xml);
            case ERROR -> writeDetail("error", outcome, xml);
        }
        xml.writeEndElement();
    }

    private static void writeDetail(String element, Outcome outcome, XMLStreamWriter xml) throws XMLStreamException {
        xml.writeStartElement(element);
        xml.writeAttribute("message", writable(outcome.message()));
        xml.writeCharacters(writable(detail(outcome)));
        xml.writeEndElement();
    }

    private static String detail(Outcome outcome) {
        return outcome.message() + RowTable.of(outcome.columns(), outcome.rows());
    }

    private static String writable(String text) {
        return NOT_IN_XML.matcher(text).replaceAll("\uFFFD");
    }
}
