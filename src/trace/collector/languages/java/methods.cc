#include "trace/collector/languages/java/methods.h"

#include <algorithm>
#include <ranges>

#include "trace/collector/languages/frames.h"

namespace stitch {
namespace {

// One jar often holds an application and all of its libraries, so only their packages tell.
constexpr std::string_view kLibraries =
    "java. javax. jakarta. jdk. sun. com.sun. kotlin. kotlinx. scala. clojure. groovy. akka. "
    "brave. ch.qos. com.alibaba.druid. com.alibaba.fastjson com.amazonaws. com.codahale. "
    "com.datastax. com.fasterxml. com.github.benmanes. com.google. com.hazelcast. "
    "com.linecorp.armeria. "
    "com.lmax.disruptor. com.mchange. com.microsoft.sqlserver. com.mongodb. com.mysql. "
    "com.netflix. com.newrelic. com.nimbusds. com.rabbitmq. com.zaxxer. datadog. feign. graphql. "
    "io.dropwizard. io.github.resilience4j. io.grpc. io.helidon. io.jsonwebtoken. io.ktor. "
    "io.lettuce. io.micrometer. io.micronaut. io.netty. io.opentelemetry. io.prometheus. "
    "io.quarkus. io.r2dbc. io.reactivex. io.smallrye. io.undertow. io.vertx. net.bytebuddy. "
    "okhttp3. okio. oracle. org.aspectj. org.bouncycastle. org.bson. org.codehaus. "
    "org.eclipse. org.elasticsearch. org.glassfish. org.h2. org.hibernate. org.jboss. org.jctools. "
    "org.jooq. org.json. org.mariadb. org.mindrot. org.mybatis. org.postgresql. org.quartz. "
    "org.redisson. org.slf4j. org.springframework. org.thymeleaf. org.xerial. org.xnio. org.yaml. "
    "play. reactor. redis.clients. retrofit2. software.amazon. zio.";

// Apache's other packages are whole applications.
constexpr std::string_view kApache = "org.apache.";
constexpr std::string_view kApacheLibraries =
    "activemq. arrow. avro. axis batik. camel. catalina. commons. coyote. curator. cxf. derby. "
    "dubbo. el. felix. fop. groovy. hadoop. hc. http. ibatis. jasper. jsp. juli. kafka. log4j. "
    "logging. lucene. mina. naming. openjpa. parquet. pdfbox. pekko. poi. pulsar. qpid. rocketmq. "
    "shardingsphere. shiro. sshd. struts thrift. tika. tomcat. velocity. wicket. xalan. xerces. "
    "xml zookeeper.";

// Proxies, templates and scripts have no source, or another kind.
constexpr std::string_view kSources = ".java .kt .scala .clj";

bool AnyWord(std::string_view words, const auto& test) {
  return std::ranges::any_of(std::views::split(words, ' '), [&](const auto word) {
    return test(std::string_view(word.begin(), word.end()));
  });
}

bool IsLibrary(std::string_view type) {
  const bool apache = type.starts_with(kApache);
  if (apache) type.remove_prefix(kApache.size());
  return AnyWord(apache ? kApacheLibraries : kLibraries,
                 [&](auto package) { return type.starts_with(package); });
}

std::string SourceOf(const JavaVm& vm, uint64_t type) {
  const uint64_t pool = vm.Get(type, "InstanceKlass._constants");
  return vm.SymbolInPool(pool, vm.Get<uint16_t>(pool, "ConstantPool._source_file_name_index"));
}

bool IsCompiled(std::string_view source) {
  return AnyWord(kSources, [&](auto end) { return source.ends_with(end); });
}

bool IsFromFile(const JavaVm& vm, uint64_t type, std::string_view name) {
  constexpr int kMostNeighbours = 32;
  if (const std::string source = SourceOf(vm, type); !source.empty()) return IsCompiled(source);
  if (name.find("$$") != name.npos || name.find("Proxy") != name.npos) return false;
  // Ant leaves out the source's name. Scripts have loaders of their own, which load no other kind.
  type = vm.Get(vm.Get(type, "Klass._class_loader_data"), "ClassLoaderData._klasses");
  for (int count = 0; count < kMostNeighbours && type != 0; ++count) {
    if (IsCompiled(SourceOf(vm, type))) return true;
    type = vm.Get(type, "Klass._next_link");
  }
  return false;
}

}  // namespace

std::optional<StackFrame> JavaFrame(std::string type, std::string_view method, bool from_file) {
  if (type.empty() || method.empty()) return UnreadFrame();
  std::ranges::replace(type, '/', '.');
  // A hidden class has its address after its name.
  const size_t address = type.find("+0x");
  if (type.find("$$Lambda") != type.npos || type.starts_with("java.lang.invoke.LambdaForm$"))
    return std::nullopt;
  CodeSource source = CodeSource::kApplication;
  if (address != type.npos || !from_file) {
    source = CodeSource::kMadeAtRunTime;
  } else if (IsLibrary(type)) {
    source = CodeSource::kLibrary;
  }
  StackFrame frame = FrameOf(fmt::format("{}.{}", type.substr(0, address), method), source);
  // A compiler in memory gives its classes a source's name too.
  if (source == CodeSource::kApplication) frame.java_class = std::move(type);
  if (frame.name == "java.lang.Runtime.gc") frame.reason = Reason::kGarbageCollection;
  return frame;
}

JavaMethod ReadJavaMethod(const JavaVm& vm, uint64_t address, JavaClasses& classes) {
  const uint64_t constant = vm.Get(address, "Method._constMethod");
  const uint64_t pool = vm.Get(constant, "ConstMethod._constants");
  auto known = classes.find(pool);
  if (known == classes.end()) {
    const uint64_t type = vm.Get(pool, "ConstantPool._pool_holder");
    // The class has another pool if an agent has changed it, but that leads back to it too.
    if (type == 0 ||
        vm.Get(vm.Get(type, "InstanceKlass._constants"), "ConstantPool._pool_holder") != type)
      return {UnreadFrame()};
    const std::string name = vm.ClassName(type);
    known = classes.emplace(pool, JavaClass{name, IsFromFile(vm, type, name)}).first;
  }
  const uint64_t bytecodes = constant + vm.SizeOf("ConstMethod");
  const std::string name =
      vm.SymbolInPool(pool, vm.Get<uint16_t>(constant, "ConstMethod._name_index"));
  return {JavaFrame(known->second.name, name, known->second.from_file), bytecodes,
          bytecodes + vm.Get<uint16_t>(constant, "ConstMethod._code_size")};
}

}  // namespace stitch
