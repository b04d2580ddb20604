<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>exchange.kestrel</groupId>
    <artifactId>kestrel</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>kestrel-cli</artifactId>
  <description>The kestrel command.</description>
  <dependencies>
    <dependency>
      <groupId>exchange.kestrel</groupId>
      <artifactId>kestrel-bench</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>exchange.kestrel</groupId>
      <artifactId>kestrel-simulator</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
