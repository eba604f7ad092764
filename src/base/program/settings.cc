#include "base/program/settings.h"

// The parser asserts that a header begins with a key, just before it reports that it does not.
#define TOML_ASSERT(condition) static_cast<void>(0)
#include <toml++/toml.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>

#include "base/core/error.h"
#include "base/program/flags.h"

namespace stitch {
namespace {

struct Setting {
  std::vector<std::string> values;
  std::string origin;
};
using Settings = std::map<std::string, Setting>;

bool IsSettable(const CLI::Option* option) {
  return !option->get_lnames().empty() && option->get_configurable();
}

// With those in its option groups.
std::vector<CLI::Option*> SettableOptions(CLI::App& command) {
  std::vector<CLI::Option*> options = command.get_options(IsSettable);
  for (CLI::App* group :
       command.get_subcommands([](CLI::App* app) { return app->get_name().empty(); })) {
    std::ranges::copy(SettableOptions(*group), std::back_inserter(options));
  }
  return options;
}

bool HasFlag(CLI::App& command, std::string_view name) {
  return std::ranges::any_of(SettableOptions(command), [&](const CLI::Option* option) {
    return option->get_lnames()[0] == name;
  });
}

std::string VariableName(const CLI::App& program, const std::string& flag) {
  std::string name = program.get_name() + "_" + flag;
  for (char& c : name) c = c == '-' ? '_' : static_cast<char>(std::toupper(c));
  return name;
}

Settings ReadEnvironment(CLI::App& command) {
  Settings settings;
  for (const CLI::Option* option : SettableOptions(command)) {
    const std::string& flag = option->get_lnames()[0];
    const std::string name = VariableName(*command.get_parent(), flag);
    const char* const value = std::getenv(name.c_str());
    if (value != nullptr && *value != '\0') settings[flag] = {{value}, name};
  }
  return settings;
}

std::string Place(const toml::source_region& source) {
  return fmt::format("{}, line {}", source.path ? *source.path : "", source.begin.line);
}

std::string Scalar(const toml::node& node) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* number = node.as_integer()) return std::to_string(number->get());
  if (!node.is_value()) throw UsageError("{}: expected a plain value", Place(node.source()));
  std::ostringstream text;
  text << toml::node_view(node);
  return text.str();
}

Setting ReadSetting(const toml::key& key, const toml::node& node) {
  Setting setting{{}, fmt::format("{}: {}", Place(key.source()), key.str())};
  if (const toml::array* array = node.as_array()) {
    for (const toml::node& element : *array) setting.values.push_back(Scalar(element));
  } else {
    setting.values.push_back(Scalar(node));
  }
  return setting;
}

toml::table ParseFile(const std::string& path) {
  if (!std::filesystem::is_regular_file(path) && !std::filesystem::is_fifo(path))
    throw UsageError("{}: no such settings file", path);
  std::ifstream file(path);
  if (!file) throw UsageError("{}: {}", path, std::generic_category().message(errno));
  try {
    return toml::parse(std::string(std::istreambuf_iterator(file), {}), path);
  } catch (const toml::parse_error& error) {
    throw UsageError("{}, line {}: {} (expected TOML, in UTF-8)", path, error.source().begin.line,
                     error.description());
  }
}

// Checks the whole file, and returns the section of `command` and then the top.
std::array<Settings, 2> ReadFile(const std::string& path, CLI::App& command) {
  const std::vector<CLI::App*> commands = command.get_parent()->get_subcommands({});
  Settings own;
  Settings shared;
  for (const toml::table file = ParseFile(path); const auto& [key, node] : file) {
    if (!node.is_table()) {
      if (std::ranges::none_of(commands, [&](CLI::App* app) { return HasFlag(*app, key); })) {
        throw UsageError("{}: unknown key '{}'", Place(key.source()), key.str());
      }
      shared[std::string(key)] = ReadSetting(key, node);
      continue;
    }
    const auto section = std::ranges::find(commands, key.str(), &CLI::App::get_name);
    if (section == commands.end()) {
      throw UsageError("{}: [{}] is not a command", Place(key.source()), key.str());
    }
    for (const auto& [flag, value] : *node.as_table()) {
      if (!HasFlag(**section, flag)) {
        throw UsageError("{}: unknown key '{}' in [{}]", Place(flag.source()), flag.str(),
                         key.str());
      }
      if (*section == &command) own[std::string(flag)] = ReadSetting(flag, value);
    }
  }
  return {own, shared};
}

// A switch that is set to false goes with anything.
bool IsOn(const CLI::Option* option) {
  return !option->empty() && (option->get_expected_max() != 0 || option->as<bool>());
}

// The options that have a value, or that cannot go with one that is on.
std::set<const CLI::Option*> Decided(CLI::App& app) {
  std::set<const CLI::Option*> decided;
  const bool choice_made = app.get_require_option_max() == 1 && app.count_all() > 0;
  for (const CLI::Option* option : app.get_options()) {
    if (choice_made || !option->empty()) decided.insert(option);
    if (IsOn(option))
      std::ranges::copy(option->get_excludes(), std::inserter(decided, decided.end()));
  }
  for (CLI::App* group : app.get_subcommands({})) decided.merge(Decided(*group));
  return decided;
}

void Apply(const Settings& settings, CLI::App& command) {
  const std::set<const CLI::Option*> decided = Decided(command);
  for (CLI::Option* option : SettableOptions(command)) {
    const auto found = settings.find(option->get_lnames()[0]);
    if (found == settings.end() || decided.contains(option)) continue;
    try {
      option->add_result(found->second.values);
      // The parser keeps the default unless it has a value, and nothing has the empty name.
      if (option->empty() && option->get_type_name() == kNames) option->add_result("");
      if (!option->empty()) option->run_callback();
      if (option->empty() && option->get_type_name() == kAddresses) {
        throw UsageError("{}: it names no address", found->second.origin);
      }
    } catch (const CLI::Error& error) {
      throw UsageError("{}: {}", found->second.origin, error.what());
    }
  }
}

void Fill(CLI::App& command, std::string path) {
  const CLI::App& program = *command.get_parent();
  Apply(ReadEnvironment(command), command);
  if (const char* value = std::getenv(VariableName(program, "config").c_str()); path.empty()) {
    const std::string usual = fmt::format("/etc/{0}/{0}.toml", program.get_name());
    // A link that leads nowhere is a file that is missing, and no wish for the defaults.
    const bool present = std::filesystem::exists(std::filesystem::symlink_status(usual));
    path = value != nullptr ? value : present ? usual : "";
  }
  if (!path.empty()) {
    for (const Settings& settings : ReadFile(path, command)) Apply(settings, command);
  }
  // The parser would count these as given when it looks for flags that exclude each other.
  for (CLI::Option* option : SettableOptions(command)) {
    if (option->empty() || IsOn(option)) continue;
    option->run_callback();
    option->clear();
  }
}

}  // namespace

void AddSettings(CLI::App& command) {
  // Callbacks run in the order of declaration, and before required flags are checked.
  command
      .add_option_function<std::string>(
          "--config",
          [&command](const std::string& path) {
            if (command.parsed() && command.get_help_ptr()->empty()) Fill(command, path);
          },
          "A TOML file with values for flags that are not given")
      ->type_name("FILE")
      ->configurable(false)
      ->force_callback();
}

}  // namespace stitch
