package script

import (
	"fmt"
	"reflect"
	"strconv"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
)

// Names that no script can spell.
const (
	concatName = ".."
	numberName = "(number)"
)

// maxSyntaxDepth bounds compiling, which takes the square of an expression's depth.
const maxSyntaxDepth = 200

// rewriter changes a syntax tree so that it avoids what gopher-lua compiles
// wrongly or cannot meter.
type rewriter struct {
	names, functions, depth int
	err                     error
}

func rewrite(chunk []ast.Stmt) error {
	var r rewriter
	r.visit(reflect.ValueOf(chunk))
	return r.err
}

// visit replaces each node after its children.
func (r *rewriter) visit(node reflect.Value) {
	switch node.Kind() {
	case reflect.Interface:
		if !node.IsNil() {
			before := r.functions
			if r.depth++; r.depth > maxSyntaxDepth {
				r.refuse(node.Interface().(ast.PositionHolder), "chunk has too many syntax levels")
			}
			r.visit(node.Elem())
			r.depth--
			if body := loopBody(node.Interface()); body != nil {
				*body = append(r.loopStart(node.Interface().(ast.Stmt), r.functions > before), *body...)
			}
			node.Set(reflect.ValueOf(r.replace(node.Interface())))
		}
	case reflect.Pointer:
		r.visit(node.Elem())
	case reflect.Slice:
		for i := range node.Len() {
			r.visit(node.Index(i))
		}
	case reflect.Struct:
		for i := range node.NumField() {
			r.visit(node.Field(i))
		}
	}
}

func (r *rewriter) replace(node any) any {
	switch node := node.(type) {
	case *ast.StringConcatOpExpr:
		// A few instructions could otherwise double a string until memory ran out.
		return callOf(concatName, node.Lhs, node.Rhs)
	case *ast.FunctionExpr, *ast.FuncDefStmt:
		r.functions++
	case *ast.GotoStmt:
		r.refuse(node, "Lua 5.1 has no goto")
	case *ast.NumberExpr:
		r.numeral(node)
	case *ast.TableExpr:
		r.constructor(node)
	case *ast.AssignStmt:
		return r.assignment(node)
	case *ast.LocalAssignStmt:
		// The compiler takes `local f = function` for `local function f`, in which f
		// is the new variable. The parser gives only the latter a last line.
		if len(node.Names) == 1 && len(node.Exprs) == 1 && node.LastLine() == 0 {
			if _, ok := node.Exprs[0].(*ast.FunctionExpr); ok {
				node.Names = append(node.Names, r.newName())
			}
		}
	case *ast.NumberForStmt:
		node.Init, node.Limit, node.Step = asNumeric(node.Init), asNumeric(node.Limit), asNumeric(node.Step)
	case *ast.GenericForStmt:
		// The compiler takes as many expressions as the loop has variables, not three.
		names := []string{r.newName(), r.newName(), r.newName()}
		start := at(node, &ast.LocalAssignStmt{Names: names, Exprs: node.Exprs})
		node.Exprs = variables(node, names)
		return block(node, start, node)
	}
	return node
}

func (r *rewriter) newName() string {
	r.names++
	return "(" + strconv.Itoa(r.names) + ")"
}

func (r *rewriter) refuse(node ast.PositionHolder, problem string) {
	r.err = fmt.Errorf("%s:%d: %s", chunkName, node.Line(), problem)
}

// numeral respells a number, because the compiler makes NaN of any that it cannot read.
func (r *rewriter) numeral(node *ast.NumberExpr) {
	number, ok := parseNumber(node.Value)
	if !ok {
		r.refuse(node, "malformed number")
	}
	node.Value = strconv.FormatFloat(number, 'e', -1, 64)
}

// constructor mends a named last field, whose value the compiler would also add
// to the list. It refuses what would overwrite a full batch of items.
func (r *rewriter) constructor(node *ast.TableExpr) {
	items := 0
	for i, field := range node.Fields {
		if field.Key != nil {
			single(field.Value)
		}
		if field.Key == nil && (i < len(node.Fields)-1 || !isOpen(field.Value)) {
			items++
		} else if items > 0 && items%lua.FieldsPerFlush == 0 {
			r.refuse(node, fmt.Sprintf("after exactly %d items, a table cannot go on with a named field or end with a call; add that in a statement of its own", items))
		}
	}
}

// assignment works out all targets and values before it assigns any. The compiler
// writes to a local variable while it is still needed: `a, b = b, a` makes both b.
func (r *rewriter) assignment(node *ast.AssignStmt) ast.Stmt {
	if len(node.Lhs) == 1 && len(node.Rhs) == 1 {
		_, toField := node.Lhs[0].(*ast.AttrGetExpr)
		if _, isSum := node.Rhs[0].(*ast.ArithmeticOpExpr); toField || isSum {
			return node
		}
	}
	var steps []ast.Stmt
	names := make([]string, len(node.Lhs))
	for i, target := range node.Lhs {
		names[i] = r.newName()
		if field, ok := target.(*ast.AttrGetExpr); ok {
			parts := []string{r.newName(), r.newName()}
			steps = append(steps, at(node, &ast.LocalAssignStmt{Names: parts, Exprs: []ast.Expr{field.Object, single(field.Key)}}))
			kept := variables(node, parts)
			field.Object, field.Key = kept[0], kept[1]
		}
	}
	steps = append(steps, at(node, &ast.LocalAssignStmt{Names: names, Exprs: node.Rhs}))
	values := variables(node, names)
	for i := len(values) - 1; i >= 0; i-- {
		steps = append(steps, at(node, &ast.AssignStmt{Lhs: node.Lhs[i : i+1], Rhs: values[i : i+1]}))
	}
	return block(node, steps...)
}

func loopBody(node any) *[]ast.Stmt {
	switch loop := node.(type) {
	case *ast.WhileStmt:
		return &loop.Stmts
	case *ast.RepeatStmt:
		return &loop.Stmts
	case *ast.NumberForStmt:
		return &loop.Stmts
	case *ast.GenericForStmt:
		return &loop.Stmts
	}
	return nil
}

// loopStart is `local x`, because a jump back to another jump goes astray. With
// closures it adds `if false then local f = function() return x end end`, because
// a break closes upvalues only after a closure over the loop's outermost block.
func (r *rewriter) loopStart(loop ast.Stmt, hasClosures bool) []ast.Stmt {
	names := []string{r.newName()}
	start := []ast.Stmt{at(loop, &ast.LocalAssignStmt{Names: names})}
	if !hasClosures {
		return start
	}
	closure := &ast.FunctionExpr{ParList: &ast.ParList{}, Stmts: []ast.Stmt{&ast.ReturnStmt{Exprs: variables(loop, names)}}}
	unreached := &ast.LocalAssignStmt{Names: []string{r.newName()}, Exprs: []ast.Expr{closure}}
	return append(start, at(loop, &ast.IfStmt{Condition: &ast.FalseExpr{}, Then: []ast.Stmt{unreached}}))
}

// asNumeric lets a bound of a loop be a string, as all of ARGV is.
func asNumeric(bound ast.Expr) ast.Expr {
	if _, plain := bound.(*ast.NumberExpr); plain || bound == nil {
		return bound
	}
	return callOf(numberName, bound)
}

func callOf(name string, args ...ast.Expr) ast.Expr {
	single(args[len(args)-1])
	return at(args[0], &ast.FuncCallExpr{Func: at(args[0], &ast.IdentExpr{Value: name}), Args: args, AdjustRet: true})
}

// isOpen reports whether an expression yields all its values at the end of a list.
func isOpen(expr ast.Expr) bool {
	switch expr := expr.(type) {
	case *ast.FuncCallExpr:
		return !expr.AdjustRet
	case *ast.Comma3Expr:
		return !expr.AdjustRet
	}
	return false
}

// single puts an expression in parentheses.
func single(expr ast.Expr) ast.Expr {
	switch expr := expr.(type) {
	case *ast.FuncCallExpr:
		expr.AdjustRet = true
	case *ast.Comma3Expr:
		expr.AdjustRet = true
	}
	return expr
}

func variables(place ast.PositionHolder, names []string) (exprs []ast.Expr) {
	for _, name := range names {
		exprs = append(exprs, at(place, &ast.IdentExpr{Value: name}))
	}
	return exprs
}

func block(place ast.PositionHolder, steps ...ast.Stmt) ast.Stmt {
	return at(place, &ast.DoBlockStmt{Stmts: steps})
}

// at gives a new node the line of another, for error messages.
func at[T ast.PositionHolder](place ast.PositionHolder, node T) T {
	node.SetLine(place.Line())
	return node
}
