package dev.marisol.testbed.report;

import dev.marisol.checker.events.RunDescription;
import dev.marisol.testbed.report.Assertion.Status;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** Writes {@code junit.xml}: a suite for each run, and a case for its verdict and each promise. */
final class JUnitFile {
  private final XMLStreamWriter xml;

  private JUnitFile(XMLStreamWriter xml) {
    this.xml = xml;
  }

  /** An incomplete series gets a further suite with an error, so that it cannot pass. */
  static void writeFile(Path file, List<LabelledRun> runs, boolean isComplete) throws IOException {
    writeSuites(file, runs.get(0).result().run().scenario(), runs, isComplete);
  }

  /** Writes only the suite with that error, for a command that finished no run. */
  static void writeEmptyFile(Path file, String scenario) throws IOException {
    writeSuites(file, scenario, List.of(), false);
  }

  private static void writeSuites(
      Path file, String scenario, List<LabelledRun> runs, boolean isComplete) throws IOException {
    try (Writer writer = Files.newBufferedWriter(file)) {
      XMLStreamWriter xml = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(writer);
      xml.writeStartDocument("UTF-8", "1.0");
      JUnitFile document = new JUnitFile(xml);
      document.startElement("testsuites");
      for (LabelledRun run : runs) {
        document.writeSuite(run);
      }
      if (!isComplete) {
        document.writeSuite(
            scenario,
            List.of(
                new Assertion(
                    "all_runs",
                    Status.INCONCLUSIVE,
                    "The command did not finish all its runs.",
                    List.of())));
      }
      xml.writeEndDocument();
      xml.close();
    } catch (XMLStreamException e) {
      throw new IOException("cannot write " + file, e);
    }
  }

  private void writeSuite(LabelledRun run) throws XMLStreamException {
    RunDescription description = run.result().run();

    String name =
        description.scenario() + "." + run.label() + (description.simulated() ? ".simulated" : "");
    writeSuite(name, Assertion.assessRun(run.result()));
  }

  private void writeSuite(String name, List<Assertion> assertions) throws XMLStreamException {
    startElement("testsuite");
    writeAttribute("name", name);
    writeAttribute("tests", Integer.toString(assertions.size()));
    writeAttribute("failures", countAssertions(assertions, Status.FAILED));
    writeAttribute("errors", countAssertions(assertions, Status.INCONCLUSIVE));
    writeAttribute("skipped", countAssertions(assertions, Status.SKIPPED));
    for (Assertion assertion : assertions) {
      writeCase(name, assertion);
    }
    xml.writeEndElement();
  }

  private void writeCase(String suiteName, Assertion assertion) throws XMLStreamException {
    startElement("testcase");
    writeAttribute("classname", suiteName);
    writeAttribute("name", assertion.name());
    xml.writeStartElement(
        switch (assertion.status()) {
          case PASSED -> "system-out";
          case SKIPPED -> "skipped";
          case FAILED -> "failure";
          case INCONCLUSIVE -> "error";
        });
    if (assertion.status() != Status.PASSED) {
      writeAttribute("message", assertion.message());
    }
    xml.writeCharacters(Formats.replaceControlCharacters(assertion.message()));
    for (String example : assertion.examples()) {
      xml.writeCharacters("\n" + Formats.replaceControlCharacters(example));
    }
    xml.writeEndElement();
    xml.writeEndElement();
  }

  private void startElement(String name) throws XMLStreamException {
    xml.writeCharacters("\n");
    xml.writeStartElement(name);
  }

  private void writeAttribute(String name, String value) throws XMLStreamException {
    xml.writeAttribute(name, Formats.replaceControlCharacters(value));
  }

  private static String countAssertions(List<Assertion> assertions, Status status) {
    return Long.toString(assertions.stream().filter(each -> each.status() == status).count());
  }
}
