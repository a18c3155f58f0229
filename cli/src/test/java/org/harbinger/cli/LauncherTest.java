package org.harbinger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The launcher, laid out as in a release, where the locale is ASCII. The shell writes the bytes, so ours does not count. */
@Timeout(120)
@Tag("fast")
class LauncherTest {
    @TempDir
    Path release;

    @Test
    void anArgumentKeepsItsLetters() throws IOException {
        assertThat(launch("import $'K\\303\\266ln.csv'")).contains("no such file or folder: Köln.csv");
    }

    @Test
    void anArgumentThatIsNoTextIsRefused() throws IOException {
        assertThat(launch("import $'K\\366ln.csv'")).contains("not text in this locale's encoding", "exit 2");
    }

    /** As ssh passes on a part of a locale that is not installed. Java then drops all of it. */
    @Test
    void aLocaleThatIsPartlyMissingKeepsThemToo() throws IOException {
        assertThat(launch("LC_ALL= LC_CTYPE=C.UTF-8 LC_TIME=xx_XX.UTF-8", "import $'K\\303\\266ln.csv'"))
                .contains("no such file or folder: Köln.csv");
    }

    @ParameterizedTest
    @ValueSource(strings = {"import", "push"})
    void aFullHeapIsNotTakenForRefusedRows(String command) throws IOException {
        assertThat(launch("JAVA_OPTS='-Xmx3m -XX:+UseG1GC'", command + " --help"))
                .contains("OutOfMemoryError", "exit 137");
    }

    @Test
    void aCacheIsMadeOnceForEachJarAndNeverByAServer() throws IOException {
        String calls = launch(
                withJavaThat("echo cache > $output"),
                "index; h=bin/harbinger; $h prepare --once; $h prepare --once; $h index; touch -t 202001010000 lib/harbinger.jar;"
                        + " $h index; $h prepare --once; ls lib | wc -l");

        assertThat(calls.lines().map(String::strip))
                .containsExactly("index", "prepare", "index cache", "index", "prepare", "2", "exit 0");
    }

    @Test
    void aFailedPreparationIsNeitherUsedNorRepeated() throws IOException {
        String calls = launch(
                withJavaThat("echo half > $output; exit 3"),
                "prepare --once; bin/harbinger prepare --once; bin/harbinger index");

        assertThat(calls.lines()).containsExactly("prepare", "index", "exit 0");
    }

    /** A stand-in that says its last argument, and what the cache that it was given holds. */
    private String withJavaThat(String prepares) throws IOException {
        Path home = release.resolve("jdk");
        Path java = Files.writeString(
                Files.createDirectories(home.resolve("bin")).resolve("java"), """
                #!/usr/bin/env bash
                for word; do
                  case $word in
                    -XX:AOTCacheOutput=*) output=${word#*=} ;;
                    -XX:AOTCache=*) given=$(cat "${word#*=}") ;;
                  esac
                done
                echo $word $given
                if [[ $word == prepare ]]; then %s; fi
                """.formatted(prepares));
        assertThat(java.toFile().setExecutable(true)).isTrue();
        Files.writeString(home.resolve("release"), "JAVA_VERSION=\"25\"\n");
        return "export JAVA_HOME=" + home + ";";
    }

    private String launch(String arguments) throws IOException {
        return launch("", arguments);
    }

    private String launch(String variables, String arguments) throws IOException {
        Files.createDirectory(release.resolve("bin"));
        for (String script : List.of("harbinger", "find-jdk", "jvm-flags")) {
            Files.copy(Path.of("../bin", script), release.resolve("bin/" + script), StandardCopyOption.COPY_ATTRIBUTES);
        }
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().put(Attributes.Name.MAIN_CLASS, Main.class.getName());
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        Stream.of(System.getProperty("java.class.path").split(":"))
                                .map(entry -> Path.of(entry).toUri().toString())
                                .collect(Collectors.joining(" ")));
        Path jar = Files.createDirectory(release.resolve("lib")).resolve("harbinger.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();

        ProcessBuilder shell = new ProcessBuilder(
                        "bash", "-c", variables + " bin/harbinger " + arguments + "; echo exit $?")
                .directory(release.toFile())
                .redirectErrorStream(true);
        shell.environment().put("LC_ALL", "POSIX");
        shell.environment().put("JAVA_HOME", System.getProperty("java.home"));
        shell.environment().put("JAVA_OPTS", "-Xmx256m");
        return new String(shell.start().getInputStream().readAllBytes(), UTF_8);
    }
}
