<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.harbinger</groupId>
    <artifactId>harbinger-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>harbinger-index</artifactId>
  <description>Shards, directory, map and query coordinator: the deterministic index server</description>

  <dependencies>
    <dependency>
      <groupId>org.harbinger</groupId>
      <artifactId>harbinger-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.harbinger</groupId>
      <artifactId>harbinger-cluster</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.harbinger</groupId>
      <artifactId>harbinger-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.harbinger</groupId>
      <artifactId>harbinger-sim</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
    <dependency>
      <groupId>org.harbinger</groupId>
      <artifactId>harbinger-known-bugs</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <configuration>
          <importPaths>
            <importPath>${project.basedir}/../core/src/main/protobuf</importPath>
          </importPaths>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- These tests run on a virtual clock and one thread each, and the later modules wait for them. -->
          <forkCount>0.625C</forkCount>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
