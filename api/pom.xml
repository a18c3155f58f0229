<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.harbinger</groupId>
    <artifactId>harbinger-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>harbinger-api</artifactId>
  <description>The values that apps, servers and tools exchange</description>

  <properties>
    <!-- Apps depend on this module. -->
    <maven.compiler.release>17</maven.compiler.release>
    <maven.source.skip>false</maven.source.skip>
  </properties>
</project>
