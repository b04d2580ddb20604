<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>exchange.kestrel</groupId>
    <artifactId>kestrel</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>kestrel-cluster</artifactId>
  <description>Cluster folders, and the processes of a cluster on this machine.</description>
  <dependencies>
    <dependency>
      <groupId>exchange.kestrel</groupId>
      <artifactId>kestrel-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>exchange.kestrel</groupId>
      <artifactId>kestrel-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>exchange.kestrel</groupId>
      <artifactId>kestrel-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tools.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-toml</artifactId>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
    </dependency>
    <dependency>
      <!-- Here and not in the runtime, so that clients may do without it. -->
      <groupId>io.netty</groupId>
      <artifactId>netty-tcnative-boringssl-static</artifactId>
      <classifier>linux-x86_64</classifier>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>exchange.kestrel</groupId>
      <artifactId>kestrel-bucket</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
