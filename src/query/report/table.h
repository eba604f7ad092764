// What the reports share.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace stitch {

using Json = nlohmann::ordered_json;

// Columns as wide as their widest cell.
class Table {
 public:
  // One character a column: '<' or '>' for its alignment.
  explicit Table(std::string alignment) : alignment_(std::move(alignment)) {}

  void Add(std::vector<std::string> row) { rows_.push_back(std::move(row)); }
  std::string Text() const;

 private:
  std::string alignment_;
  std::vector<std::vector<std::string>> rows_;
};

// Each is "-" for null.
std::string Cell(const Json& text);
std::string DurationCell(const Json& nanoseconds);

std::string PercentCell(double part);

// The first few, and how many more there are.
std::string NameList(const Json& names);

// The heading and the cells that say who a blame row or a cause blames.
std::vector<std::string> WithOwnerHeading(std::vector<std::string> cells);
std::vector<std::string> WithOwner(std::vector<std::string> cells, const Json& row,
                                   const std::string& indent = "");

}  // namespace stitch
